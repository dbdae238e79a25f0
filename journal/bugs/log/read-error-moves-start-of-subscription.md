# A read error made a subscription from now start in the past

## Who found it

The swarm (`--focus room`, seeds 122, 184, 223 and 242).

## How it showed

A subscriber that started from now while reads were failing got records from many seconds before.

## Cause

The search for a record's start took a failed read for the end of what there is, and answered with the place where it had stopped.

## Fix

The search says that it has failed. A subscription from now then starts behind all that is durable. One that looks back for the start of a
record waits, and so does the question whether a delta has its base.

## Cost

A record that is half received at that moment becomes a gap for that subscriber. A `latest` value [was lost to it](now-skips-value-after-read-error.md).

## Test

`a_subscription_from_now_that_starts_while_reads_fail_gets_nothing_older` in `crates/core/tests/calls/damage/read_errors.rs`.
