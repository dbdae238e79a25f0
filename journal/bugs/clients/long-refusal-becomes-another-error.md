# A long refusal became another error

**Found by** a model's review of the code, on 0.6.0.

**How it showed.** With 700 files of one name, `Invalid` arrived as `OverRate`, or as no answer.

**Cause.** The message outgrew what gRPC allows for headers.

**Fix.** The server cuts every message at 2,000 bytes, in one place.

**Test.** `long-refusal-becomes-another-error`.
