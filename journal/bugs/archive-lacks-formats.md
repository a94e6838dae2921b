# The release archive lacked the four `FORMAT.md` files

- **Found by** a review (a model).
- **Cause.** They moved from `docs/` to their modules, which `bin/package` did not copy.
- **Fix.** It copies them at their paths, so their links work.
- **Test.** `docs/architecture.md` links them, and the release test checks every link in the archive.
- **Cost.** None.
