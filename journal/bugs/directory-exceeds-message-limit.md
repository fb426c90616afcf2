# An accepted inventory ended every collector's session

- **Found by** an independent, model-run test of the limits.
- **Showed** with 406,000 switches of long names: the directory had 75 MB.
- **Cause.** It was one message, and those have at most 64 MiB.
- **Fix.** It goes [in parts](collector-never-loads-directory.md).
- **Test.** `limits/directory-exceeds-message-limit`.
