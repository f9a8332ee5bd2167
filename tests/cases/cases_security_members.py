"""Strangers, members and invites; the status page."""
import contextlib
import hashlib
import hmac
import os
import shutil
import socket
import time
import urllib.parse
import urllib.request
from pathlib import Path


import fleet
from rig import LAN, Link, Proxy, answer, case, errors, listed, now, until


# QUIC's first packets are encrypted under keys that anybody can derive (RFC 9001, 5.2). This is just enough to make them.

def _double(byte):
    return (byte << 1 ^ (0x11B if byte & 0x80 else 0))


def _sbox():
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] ^ _double(powers[-1]))
    inverses = {0: 0, **{power: powers[-exponent] for exponent, power in enumerate(powers)}}
    spread = [inverses[b] ^ inverses[b] << 1 ^ inverses[b] << 2 ^ inverses[b] << 3 ^ inverses[b] << 4 for b in range(256)]
    return [(s ^ s >> 8 ^ 0x63) & 0xFF for s in spread]


SBOX = _sbox()


def xor(one, other):
    return bytes(a ^ b for a, b in zip(one, other))


def aes(key, block):
    state, constant = xor(block, key), 1
    for number in range(10):
        word, words = xor([SBOX[b] for b in key[13:] + key[12:13]], [constant, 0, 0, 0]), b""
        for at in range(0, 16, 4):
            words += (word := xor(word, key[at:at + 4]))
        key, constant, s = words, _double(constant), [SBOX[state[5 * i % 16]] for i in range(16)]
        if number < 9:
            s = [c[(i + 1) % 4] ^ c[(i + 2) % 4] ^ c[(i + 3) % 4] ^ _double(c[i] ^ c[(i + 1) % 4])
                 for at in range(0, 16, 4) for c in [s[at:at + 4]] for i in range(4)]
        state = xor(s, key)
    return state


def aes_gcm(key, nonce, header, text):
    stream = b"".join(aes(key, nonce + n.to_bytes(4, "big")) for n in range(1, len(text) // 16 + 3))
    sealed, factor, tag = xor(text, stream[16:]), int.from_bytes(aes(key, bytes(16)), "big"), 0
    hashed = b"".join(part + bytes(-len(part) % 16) for part in (header, sealed))
    hashed += (len(header) << 67 | len(sealed) << 3).to_bytes(16, "big")
    for at in range(0, len(hashed), 16):
        x, v, tag = tag ^ int.from_bytes(hashed[at:at + 16], "big"), factor, 0
        for bit in range(127, -1, -1):
            tag, v = tag ^ v * (x >> bit & 1), v >> 1 ^ (0xE1 << 120) * (v & 1)
    return sealed + xor(tag.to_bytes(16, "big"), stream)


def initial_packet(destination, source, frames, number=0):
    def expand(secret, label, length):
        return hmac.digest(secret, bytes([0, length, 6 + len(label)]) + b"tls13 " + label + b"\0\1", hashlib.sha256)[:length]
    salt = bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")
    secret = expand(hmac.digest(salt, destination, hashlib.sha256), b"client in", 32)
    text = frames.ljust(1200, b"\0")
    header = b"\xc0\0\0\0\1" + bytes([len(destination)]) + destination + bytes([len(source)]) + source + b"\0"
    header += (0x4000 | len(text) + 17).to_bytes(2, "big") + bytes([number])
    nonce = xor(expand(secret, b"quic iv", 12), number.to_bytes(12, "big"))
    sealed = aes_gcm(expand(secret, b"quic key", 16), nonce, header, text)
    mask = aes(expand(secret, b"quic hp", 16), sealed[3:19])
    return bytes([header[0] ^ mask[0] & 15]) + header[1:-1] + bytes([number ^ mask[1]]) + sealed


START_OF_A_HELLO = bytes([6, 0, 4, 1, 0, 1, 0])
CONNECTION_CLOSE = bytes([0x1C, 0, 0, 0])


def repeat_a_connection_id(port, serial_of_last_call, pause):
    """Two calls share one route, the first is closed, and a third makes the route anew.

    A route's connection ids count up from two past the last two bytes of its first call's destination id."""
    def destination(serial):
        return os.urandom(8) + (serial - 2).to_bytes(2, "big")
    source, first = os.urandom(8), destination(100)
    packets = [initial_packet(first, source, START_OF_A_HELLO),
               initial_packet(destination(500), source, START_OF_A_HELLO),
               initial_packet(first, source, CONNECTION_CLOSE, 1),
               initial_packet(destination(serial_of_last_call), source, START_OF_A_HELLO)]
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for packet in packets:
            stranger.sendto(packet, ("127.0.0.1", port))
            time.sleep(pause)


def sync_after_stranger(f, serial_of_last_call):
    depot, tablet = f.pair("CREATE TABLE t (id int PRIMARY KEY)")
    # The depot must act on each packet before the next comes, which on a busy machine takes a while.
    for pause in 0.3, 0.3, 1:
        repeat_a_connection_id(depot.sync_port, serial_of_last_call, pause)
    f.require(depot.proc.poll() is None, f"stays-up: the depot exited with {depot.proc.returncode}: "
                                         f"{Path(f'{depot.dir}.log').read_text(errors='replace')[-300:]}")
    tablet.run(["INSERT INTO t VALUES (1)"])
    has_arrived = until(lambda: answer(depot, "SELECT id FROM t") == [("1",)], 40, 0.5)
    f.expect(has_arrived, f"sync: the tablet's row has not reached the depot in 40 s: {errors(tablet)}")


@case("crash", "SEC-1")
def stranger_repeats_a_connection_id(f):
    """Four UDP packets from somebody with no key, invite or fleet id must not end a depot."""
    sync_after_stranger(f, serial_of_last_call=101)


@case("held")
def stranger_calls_thrice_with_other_ids(f):
    """The control for stranger_repeats_a_connection_id: the same packets, but the last asks for an id that is free."""
    sync_after_stranger(f, serial_of_last_call=900)


@case("hole", "SEC-9")
def holder_of_a_stolen_invite_takes_an_absent_tablets_name(f):
    """It looks like that tablet after it was emptied and enrolled again, and must not be given its new scopes."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int, note text)", "SELECT siding.set_scope_column('defects', 'region')",
                           "INSERT INTO defects VALUES (2, 2, 'secret')")
    tablet.stop()
    thief = f.add("thief", [depot], (1,), start=False)
    thief.name = tablet.name
    thief.enrol()
    f.sync(thief)
    depot.state("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    has_leaked = until(lambda: ("secret",) in list(answer(thief, "SELECT note FROM defects")), 60)
    f.expect(not has_leaked, "scopes: the thief shows the note of region 2")


@case("hole", "SEC-9")
def emptied_tablet_is_given_scopes_by_key_until_its_old_key_is_revoked(f):
    """Nothing tells it from that thief."""
    depot, tablet = f.pair()
    old_key = tablet.one("SELECT key FROM siding.nodes WHERE is_local")
    tablet.stop()
    f.sync(tablet.enrol())
    new_key = tablet.one("SELECT key FROM siding.nodes WHERE is_local")
    calls = ["set_scopes('tablet', '{2}')", f"set_scopes('{new_key}', '{{3}}')", f"revoke('{old_key}')", "set_scopes('tablet', '{4}')"]
    states = [depot.state(f"SELECT siding.{call}") for call in calls]
    f.expect(states == ["42P09", None, None, None], f"named: the calls gave {states}")
    scopes = dict(answer(depot, "SELECT key, scopes FROM siding.nodes WHERE name = 'tablet'"))
    f.expect(scopes == {old_key: "{1}", new_key: "{4}"}, f"scopes: {scopes}")


def head_office_and_region(f):
    head = f.add("head")
    regional = f.add("regional", [head], (1,), start=False)
    regional.invite = head.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    f.settle()
    return head, regional


FULL_DEPOTS = "SELECT name FROM siding.nodes WHERE may_change_schema AND shut_out IS NULL ORDER BY 1"
LAST_FULL_DEPOT = "is the last node that holds everything"  # An absent or unsafe depot is refused with the same SQLSTATE.


@case("held")
def last_full_depot_is_neither_revoked_nor_narrowed_by_accident(f):
    """An unused invite is no full depot, and nor is a revoked or a narrowed one."""
    head, regional = head_office_and_region(f)
    head.rows("SELECT siding.create_invite()")
    for name in "second", "third":
        f.add(name, [head])
    f.settle()
    regional.run(["SELECT siding.revoke('second', force => true)", "SELECT siding.set_scopes('third', '{1}')"])
    f.sync(regional)
    key = head.one("SELECT key FROM siding.nodes WHERE is_local")
    for node in regional, head:
        for call in "revoke('head')", f"revoke('{key}')", "revoke('head', force => false)", "set_scopes('head', '{1}')":
            said = answer(node, f"SELECT siding.{call}")
            f.expect("ERROR 55000" in said and LAST_FULL_DEPOT in said, f"refused: {call} gave {said} on {node.name}")
        f.expect(node.rows(FULL_DEPOTS) == [("head",)], f"kept: {node.name} knows of {node.rows(FULL_DEPOTS)}")


def give_up_the_last_full_depot(f, call, afterwards):
    head, regional = head_office_and_region(f)
    head.stop()
    regional.rows(f"SELECT siding.{call}")
    f.expect(not regional.rows(FULL_DEPOTS), "forced: the head office is still a full depot")
    state = regional.state(f"SELECT siding.{afterwards}")
    f.expect(state is None, f"afterwards: a revocation gave {state}")


@case("held")
def last_full_depot_is_revoked_by_force(f):
    """As after its theft."""
    give_up_the_last_full_depot(f, "revoke('head', force => true)", "revoke('head')")


@case("held")
def last_full_depot_is_narrowed_by_force(f):
    """The same for a change of its scopes."""
    give_up_the_last_full_depot(f, "set_scopes('head', '{1}', force => true)", "revoke('head', force => true)")


@case("hole", "SEC-45")
def member_aims_a_depots_packets_at_a_third_party(f):
    """The tablet's next packets come from an address that never answers. QUIC allows three times their size in reply."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE t (note text)"])
    tablet = f.add("tablet", [depot], (1,), start=False)
    # Not before an emulated link, which would show the depot one address for both senders.
    proxy = tablet.links["depot"] = Proxy(depot.sync_port)
    tablet.enrol()
    f.settle()
    proxy.done = True
    time.sleep(0.2)
    with proxy.socket() as victim:
        victim.settimeout(2)
        tablet.run(["INSERT INTO t VALUES ('bait')"])
        sent = sum(victim.sendto(proxy.front.recv(65536), proxy.target) for _ in range(2))
        depot.run(["INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 5000)"])
        received = 0
        with contextlib.suppress(TimeoutError):
            while received <= 3 * sent:
                received += len(victim.recv(65536))
    f.expect(received <= 3 * sent, f"amplification: {sent} bytes brought {received}")


@case("held")
def hidden_copy_of_a_scope_does_not_show_on_a_tablet_behind_a_mate(f):
    """The tablet never meets a depot, so it keeps that copy. It must answer as its mate does, while rows move to and from that scope."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int, photo bytea)", "SELECT siding.set_scope_column('t', 'region')"])
    relay = f.add("relay", [depot], (1, 2), flags=flags, start=False)
    relay.sync_port = fleet.free_port()
    relay.enrol()
    tablet = f.add("tablet", [relay], (1,), flags=flags, start=False)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    mate = f.add("mate", [depot], (2,), flags=flags)
    f.settle()
    tablet.run(["INSERT INTO t SELECT id, 1, convert_to(repeat(id::text, 200000), 'UTF8') FROM generate_series(1, 4) id"])
    queries = ["SELECT siding.fingerprint()", "SELECT siding.fingerprint('1')", "SELECT id, region, md5(photo) FROM t", "TABLE siding.conflicts"]
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    f.agree([tablet, mate], queries)
    for statement in ["UPDATE t SET region = 2 WHERE id <= 3", "UPDATE t SET region = 1 WHERE id = 1", "DELETE FROM t WHERE id IN (2, 4)"]:
        depot.run([statement])
        f.sync()
        f.agree([tablet, mate], queries)
    tablet.stop()
    tablet.start()
    tablet.run(["INSERT INTO t VALUES (5, 2)"])
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60), "safe: its commits do not count as delivered")
    f.expect(until(lambda: not errors(tablet), 60), f"peers: it reports {errors(tablet)}")
    f.expect(until(lambda: not any(n.rows("TABLE siding.collection") for n in f.nodes), 60), f"collection: {answer(tablet, 'TABLE siding.collection')}")
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['1', '2'])"])
    f.agree([tablet, relay], queries)
    f.sync()
    ids = answer(depot, "SELECT id FROM t ORDER BY id")
    f.expect(ids == [("1",), ("3",), ("5",)], f"deletes: the depot has {ids} once the old copy has been handed over")
    f.expect(not tablet.rows("SELECT * FROM siding.check()"), "check: it finds faults")


# Tablets that joined after a table was given its scopes.

@case("held")
def stale_tablet_catches_up_through_a_latecomer(f):
    """A tablet's old folder meets only such a mate, which must be able to tell it of other scopes' collected rows."""
    flags = ["--collect-every-ms", "100"]
    depot = f.add("depot", flags=flags)
    f.add("second", [depot], flags=flags)
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int)", "INSERT INTO t SELECT id, id % 2 + 1 FROM generate_series(1, 8) id",
               "SELECT siding.set_scope_column('t', 'region')"])
    mate = f.add("mate", [depot], (1,), flags=flags, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    tablet = f.add("tablet", [depot], (1,), flags=flags)
    f.settle()
    tablet.stop()
    shutil.copytree(tablet.dir, f.dir / "old")
    tablet.start()
    depot.run(["DELETE FROM t WHERE id <= 4"])
    f.settle()
    f.require(until(lambda: not any(n.rows("TABLE siding.collection") for n in f.nodes), 60), "set-up: the rows were not collected")
    tablet.stop()
    shutil.rmtree(tablet.dir)
    shutil.copytree(f.dir / "old", tablet.dir)
    tablet.links = {"mate": Link(f.emu, mate.sync_port, LAN)}
    tablet.start()
    tablet.run(["INSERT INTO t VALUES (10, 1)"])
    f.sync(tablet, mate)
    f.agree([tablet, mate], ["SELECT siding.fingerprint()", "TABLE t ORDER BY id"])
    f.agree([tablet, depot], ["SELECT siding.fingerprint('1')", "SELECT id FROM t WHERE region = 1 ORDER BY id"])
    f.sync(tablet, mate)
    f.expect(answer(depot, "SELECT sum(id) FROM t") == [("36",)], f"rows: the depot has {answer(depot, 'TABLE t')}")
    f.expect(not any(listed(n) for n in f.nodes), f"conflicts: {[listed(n) for n in f.nodes]}")


# The status port.

def with_status_page(f):
    port = fleet.free_port()
    return f.add("depot", flags=["--http-listen", f"127.0.0.1:{port}"]), port


def resident_mb(node):
    return int(Path(f"/proc/{node.proc.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


@case("crash", "SEC-12")
def abandoned_status_requests_pile_up(f):
    """A stranger who sends requests to the status port and hangs up must not make the node's memory grow without a limit."""
    depot, port = with_status_page(f)
    body = b"user=siding&password=" + b"x" * 16000
    login = b"POST /login HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    page = b"GET / HTTP/1.1\r\nX-Filler: " + b"x" * 60000 + b"\r\n\r\n"
    before, end, sent = resident_mb(depot), now() + 30, 0
    while now() < end and resident_mb(depot) < before + 300:
        for request in [login, page] * 20:
            with socket.create_connection(("127.0.0.1", port)) as stranger:
                stranger.sendall(request)
        sent += 40
    f.note(sent, "requests;", before, "MB before and", resident_mb(depot), "after")
    f.expect(resident_mb(depot) < before + 300, f"memory: it grew by {resident_mb(depot) - before} MB in {sent} requests, with at most 128 connections open")


@case("held")
def status_page_escapes_names_and_rows(f):
    """Markup in a node's name, a scope, a table's name, a row or a search reaches the page only escaped."""
    markup = '"><img src=x onerror=alert(1)>'
    depot, port = with_status_page(f)
    table = '"%s"' % markup.replace('"', '""')
    depot.run([f"CREATE TABLE {table} (note text PRIMARY KEY)"])
    tablet = f.add(markup, [depot], (markup,))
    f.settle()
    tablet.cut()
    for node in depot, tablet:
        node.rows(f"INSERT INTO {table} VALUES (%s)", [markup])
    tablet.heal()
    f.sync(tablet)
    browser = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
    browser.open(f"http://127.0.0.1:{port}/login", urllib.parse.urlencode({"user": "siding", "password": fleet.PASSWORD}).encode())
    page = browser.open(f"http://127.0.0.1:{port}/?" + urllib.parse.urlencode({"search": markup})).read().decode()
    f.expect(page.count("&lt;img") >= 6, f"set-up: the markup is on the page {page.count('&lt;img')} times")
    f.expect("<img" not in page, "escaped: the page has the markup as it was given")


@case("stuck", "SEC-54")
def latecomer_edits_a_row_whose_arrival_its_mate_holds_back(f):
    """The proof that the row came to its scope is in one batch, and its edit in the next."""
    depot = f.add("depot")
    f.add("second", [depot])
    depot.run(["CREATE TABLE t (id int PRIMARY KEY, region int, note text)", "INSERT INTO t VALUES (1, 2)", "SELECT siding.set_scope_column('t', 'region')"])
    mate = f.add("mate", [depot], (1, 2), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    tablet = f.add("tablet", [depot, mate], (1,))
    f.settle()
    mate.cut()
    depot.run(["UPDATE t SET region = 1"])
    f.require(until(lambda: tablet.rows("TABLE t"), 60), "set-up: the row did not come")
    def received():
        return mate.one("SELECT rows_received FROM siding.peers WHERE name = 'tablet'")
    f.require(until(received, 60), "set-up: the mate was not sent the row")
    tablet.links["depot"].cut()
    before = received()
    tablet.run(["UPDATE t SET note = 'edited'"])
    f.require(until(lambda: received() > before, 60), "set-up: the mate was not sent the edit")
    mate.heal()
    f.expect(until(lambda: answer(depot, "SELECT note FROM t") == [("edited",)], 60), "delivery: the edit did not come through the mate")
    f.expect("changes were refused" not in Path(f"{mate.dir}.log").read_text(), "refused: the mate took the tablet for a thief")


@case("wrong", "SEC-171")
def older_invite_overrides_the_scopes_of_a_revoked_node(f):
    """A revoked tablet is made a new invite, and is then given other scopes. That must either fail, or count when it joins."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('defects', 'region')",
                           "INSERT INTO defects VALUES (1, 1), (2, 2)")
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    is_refused = depot.state("SELECT siding.set_scopes('tablet', ARRAY['2'])") is not None
    tablet.start()
    f.sync(tablet)
    scopes = depot.one("SELECT scopes::text[] FROM siding.nodes WHERE name = 'tablet'")
    f.expect(is_refused or scopes == ["2"], f"last-word: the tablet was last given scope 2, and has {scopes}")


@case("wrong", "SEC-171")
def unused_invite_stops_only_a_change_of_a_revoked_nodes_scopes(f):
    """Its late work can still be accepted. Its scopes can be changed while no invite could undo that, and once it is back."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('defects', 'region')")
    tablet.stop()
    depot.rows("SELECT siding.revoke('tablet')")

    def give(scope, wanted_state, wanted_scope):
        state = depot.state(f"SELECT siding.set_scopes('tablet', ARRAY['{scope}'])")
        scopes = depot.one("SELECT scopes::text[] FROM siding.nodes WHERE name = 'tablet'")
        f.expect((state, scopes) == (wanted_state, [wanted_scope]), f"last-word: giving scope {scope} gave {state}, and left {scopes}")

    give("2", None, "2")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    give("3", "22023", "2")
    give("2", None, "2")
    tablet.start()
    f.sync(tablet)
    depot.rows("SELECT siding.create_invite(ARRAY['1'])")
    give("3", None, "3")
