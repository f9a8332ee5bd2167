"""Steps that the cases of privacy share."""


SECRET, SHARED = "kept-from-the-tablet-7f3a", "meant-for-the-tablet-91c4"
DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)",
           "SELECT siding.set_scope_column('defects', 'region')",
           f"INSERT INTO defects VALUES (2, 2, '{SECRET}')"]


def files_with(node, text):
    return [p.name for p in node.dir.rglob("*") if p.is_file() and text.encode() in p.read_bytes()]


def expect_not_in_folder(f, depot, tablet):
    """A value of the tablet's own scope shows that the search would find one."""
    depot.run([f"INSERT INTO defects VALUES (1, 1, '{SHARED}')"])
    f.sync()
    tablet.kill()
    assert files_with(tablet, SHARED), "the folder cannot be searched"
    f.expect(not files_with(tablet, SECRET), f"private: the tablet's folder has the value, in {files_with(tablet, SECRET)}")
