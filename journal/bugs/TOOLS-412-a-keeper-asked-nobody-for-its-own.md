# TOOLS-412: a restored keeper listed as lost what a tablet had cached

- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The only depot was restored to before it wrote three photographs. It fetched none from a connected tablet that had them, until a query asked.
- **Cause:** In the background a keeper asks other tablets than the author only if that is gone. Here the author was the keeper itself.
- **Fix:** It asks them then too.
- **Test:** `--case TOOLS-412`.
- **Cost:** One question to each connected tablet of the scope for each such file, repeated less and less often. That includes those of an undo.
- **What is left:** By reading, if the author is another member that has lost its copy, only a query asks the other tablets.
