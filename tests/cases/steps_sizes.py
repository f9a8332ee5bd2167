"""What the cases at the limits of disk and memory share."""

NOTES = "CREATE TABLE notes (n int)"
TABLET_MB = 512
