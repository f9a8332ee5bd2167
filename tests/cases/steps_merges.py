"""Steps that the cases of merges share."""




def pause(node):
    node.rows("SELECT siding.set_sync_mode('paused')")


def resume(node):
    node.rows("SELECT siding.set_sync_mode('all')")


def two_transactions(f, tablet, is_offline, *transactions):
    if is_offline:
        pause(tablet)
    for sql in transactions:
        tablet.rows(f"BEGIN; {sql}; COMMIT")
        if not is_offline:
            f.sync()
    resume(tablet)
    f.sync()


# ---------------------------------------------------------------- who wrote a row that has changed its scope, and its history

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]


def absences(f, dice, tablets, away):
    """Two steps of a random run: a tablet goes `away` or returns, and those that are there sync."""
    def come_or_go():
        tablet = dice.choice(tablets)
        (resume if tablet in away else pause)(tablet)
        away.symmetric_difference_update([tablet])

    def deliver():
        for tablet in set(tablets) - away:
            f.sync(tablet)
    return come_or_go, deliver
