# `rille retire` missed a half-arrived record on a clean link

**Found by** a model tester who reviewed the fixes of claims. Its cause, fix and test are in [retire-guard-forgets-in-sleep](retire-guard-forgets-in-sleep.md).
