"""Steps that the cases of revoking a depot share."""

from steps_photos import siding


def revoke_after_a_backup(f, revoker, successor, name="old"):
    """The call's SQLSTATE, or None if it succeeds. The successor is backed up first, so a refusal is for something that it lacks."""
    siding(f, "backup", "--one-file", "--data", successor.dir, f"{successor.dir}.successor")
    return revoker.state(f"SELECT siding.revoke('{name}')")
