# An export of a file type was empty

**Found by** a model tester, on 0.6.0.

**How it showed.** `export --type file` gave nothing beside 1 MB of chunks.

**Cause.** The chunks lie in the type's lanes.

**Fix.** A type's name selects its lanes too.

**Test.** `export-of-file-type-is-empty`.
