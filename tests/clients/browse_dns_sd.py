"""A stranger on the local network, with an ordinary DNS-SD browser. Prints all that the first COUNT nodes announce."""
import sys
import time

from zeroconf import ServiceBrowser, Zeroconf

SERVICE = "_siding._udp.local."
own_address, count = sys.argv[1], int(sys.argv[2])
zeroconf, names = Zeroconf(interfaces=[own_address]), set()
ServiceBrowser(zeroconf, SERVICE, handlers=[lambda name, **_: names.add(name)])
deadline = time.monotonic() + 120
while len(names) < count and time.monotonic() < deadline:
    time.sleep(0.05)
for name in sorted(names):
    info = zeroconf.get_service_info(SERVICE, name, timeout=120_000)
    print(name, info.server, *info.parsed_addresses(), info.port, info.text.strip(b"\0"))
zeroconf.close()
