"""Steps that the cases of backlogs share."""

from rig import Profile

CRAWLING, POOR, SLOW = Profile(0.2, 60, 0), Profile(0.25, 200, 0), Profile(1, 60, 0)
FILLER = "CREATE TABLE filler (id int PRIMARY KEY, noise text)"
# Forty seconds of a crawling link.
BACKLOG = "INSERT INTO filler SELECT n, md5(random()::text) || md5(random()::text) FROM generate_series(1, 30000) n"
ALARMS = "CREATE TABLE alarms (id int PRIMARY KEY)"
URGENT = "BEGIN; SET LOCAL siding.priority = 'urgent'; {}; COMMIT"
DOCUMENTS = "CREATE TABLE documents (id int PRIMARY KEY, body bytea)"
