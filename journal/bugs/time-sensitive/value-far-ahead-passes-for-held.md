# A backup's value was raised above its successor, because its key was far ahead

**Found by** the swarm: `living` 420.

**Cause.** A hold took each own value from the boot's first version on for one that no teammate has. A key that is far ahead of the clock has such versions from before, and they were put into the new epoch.

**Fix.** A hold notes those floors when it begins, and covers only what is above them.

**Tests.** `a_backups_value_is_not_taken_for_a_held_one_because_its_key_was_far_ahead` and `regressions/living-420.toml`, both seen to fail without the fix.
