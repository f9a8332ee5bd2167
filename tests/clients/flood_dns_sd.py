"""A stranger on the local network, who announces COUNT nodes at ADDRESS, and asks as often who is there."""
import socket
import sys
import time

from zeroconf import DNSOutgoing, DNSQuestion, ServiceInfo

SERVICE = "_siding._udp.local."
own_address, address, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(own_address))
sender.bind(("", 5353))
for number in range(count):
    node = ServiceInfo(SERVICE, f"z{number}.{SERVICE}", 7432, server=f"z{number}.local.", parsed_addresses=[address])
    answer, query = DNSOutgoing(0x8400), DNSOutgoing(0)
    for record in [node.dns_pointer(), node.dns_service(), *node.dns_addresses()]:
        answer.add_answer_at_time(record, 0)
    query.add_question(DNSQuestion(SERVICE, 12, 1))
    for packet in answer.packets() + query.packets():
        sender.sendto(packet, ("224.0.0.251", 5353))
    time.sleep(0.001)
