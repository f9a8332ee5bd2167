"""One bit goes wrong in a staging file, outside its frames' checksums."""
import random
import struct
import time

from rig import LAN, Profile, answer, case, connect, until

PREFIX = struct.Struct("<IB")
REPORTS = "SELECT count(*), count(md5(scan)) FROM reports"
NONE, ALL = [("0", "0")], [("5020", "20")]


def flags_in(path):
    """The place and the value of each record's flag."""
    data, at = path.read_bytes(), 0
    while at + PREFIX.size <= len(data):
        length, flag = PREFIX.unpack_from(data, at)
        yield at + PREFIX.size - 1, flag
        at += PREFIX.size + length


def restart_with_flipped_bit(f, beyond_flag):
    """The tablet has a transaction's rows in a staging file, and is still fetching their large values when it stops."""
    depot, tablet = f.pair("CREATE TABLE reports (id int PRIMARY KEY, scan bytea, note text)")
    tablet.stop()
    with connect(depot.port) as conn, conn.transaction():
        for key in range(20):
            conn.execute("INSERT INTO reports VALUES (%s, %s)", [key, random.Random(key).randbytes(200_000)])
        conn.execute("INSERT INTO reports SELECT n, NULL, md5(n::text) FROM generate_series(101, 5100) n")
    tablet.heal(Profile(1, 20, 0))
    tablet.start()
    f.require(until(lambda: any(tablet.dir.glob("staging/*.staged")), 20), "set-up: nothing is staged")
    time.sleep(6)
    tablet.stop()
    places = [(path, at) for path in tablet.dir.glob("staging/*.staged") for at, flag in flags_in(path) if flag == 1]
    f.require(len(places) == 1, f"set-up: the frames with large values are at {places}")
    (path, at), = places
    data = bytearray(path.read_bytes())
    data[at + beyond_flag] ^= 1
    path.write_bytes(data)
    tablet.cut()
    tablet.start()
    until(lambda: answer(tablet, REPORTS) != NONE, 3)
    f.expect((got := answer(tablet, REPORTS)) in (NONE, ALL), f"whole: it counts {answer(tablet, 'SELECT count(*) FROM reports')} rows, and their values give {got}")
    tablet.heal(LAN)
    f.sync()
    f.agree([depot, tablet], [REPORTS])


@case("wrong", "TALLY-5")
def rows_wait_for_their_large_values_although_a_staged_frames_flag_is_spoilt(f):
    restart_with_flipped_bit(f, 0)


@case("held")
def rows_wait_for_their_large_values_although_a_staged_frame_is_spoilt(f):
    restart_with_flipped_bit(f, 100)
