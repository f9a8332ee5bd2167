"""Migrations that derive only some rows again must leave the same entries and conflicts as any other."""
from rig import case
