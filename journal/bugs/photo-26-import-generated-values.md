# PHOTO-26: the import changed generated values silently

**How it showed.** A column generated by `upper(name)` had other values after the import, which reported no difference.

**Cause.** The node computes generated columns anew, and its `upper` knows only ASCII letters.

**Fix.** The report names character classes other than C. After the copy each generated column is compared with the source's, and the import fails,
naming it, if they differ.

**Tests.** `import_changes_generated_values_silently`, and its control.

**Cost, and what is left.** Each generated column is read once more on both sides.
