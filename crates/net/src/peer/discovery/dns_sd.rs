//! The messages of DNS-SD over multicast DNS (RFC 6763, RFC 6762) that nodes need: no sockets here.
//!
//! ```text
//! _siding._udp.local.               PTR  3f9c0a71be44._siding._udp.local.
//! 3f9c0a71be44._siding._udp.local.  SRV  0 0 7432 3f9c0a71be44.local.
//! 3f9c0a71be44._siding._udp.local.  TXT  ""
//! 3f9c0a71be44.local.               A    192.168.43.17
//! ```
//!
//! That is all that a node announces. The name is random, so it needs no probing for conflicts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use simple_dns::rdata::{RData, SRV, TXT};
use simple_dns::{
    CLASS, Name, Packet, PacketFlag, ParsingOptions, QTYPE, Question, ResourceRecord, TYPE,
};

const SERVICE: &str = "_siding._udp.local";
/// What a browser asks to list the kinds of service on a network.
const ALL_SERVICES: &str = "_services._dns-sd._udp.local";
/// The lifetimes that RFC 6762 recommends, in seconds: for records that name a host, and for others.
const HOST_LIFETIME: u32 = 120;
const OTHER_LIFETIME: u32 = 4500;
/// So many known answers fit in one packet.
const MOST_KNOWN_ANSWERS: usize = 40;
const LONGEST_NAME: usize = 32;

/// One node, as it appears on one network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    /// Letters and digits.
    pub name: String,
    pub addresses: Vec<IpAddr>,
    pub port: u16,
}

/// A packet that has arrived.
pub struct Message<'a>(Packet<'a>);

impl<'a> Message<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Message<'a>> {
        let options = ParsingOptions::new()
            .mdns(true)
            .with_derived_budget(datagram.len());
        Packet::parse_with(datagram, options).ok().map(Message)
    }

    /// The nodes that this announces.
    pub fn instances(&self) -> Vec<Instance> {
        let mut instances = Vec::new();
        if !self.0.has_flags(PacketFlag::RESPONSE) {
            return instances;
        }
        let records = || self.0.answers.iter().chain(&self.0.additional_records);
        // A lifetime of zero is a goodbye.
        for record in records().filter(|record| record.ttl > 0) {
            let (RData::SRV(service), Some(name)) = (&record.rdata, instance_name(&record.name))
            else {
                continue;
            };
            let mut addresses = Vec::new();
            for host in records().filter(|host| host.name == service.target) {
                match &host.rdata {
                    RData::A(it) => addresses.push(Ipv4Addr::from(it.address).into()),
                    RData::AAAA(it) => addresses.push(Ipv6Addr::from(it.address).into()),
                    _ => {}
                }
            }
            instances.push(Instance {
                name,
                addresses,
                port: service.port,
            });
        }
        instances
    }

    /// Whether this asks for a record of `own` that the asker does not say it has.
    pub fn asks_for(&self, own: &Instance) -> bool {
        if self.0.has_flags(PacketFlag::RESPONSE) {
            return false;
        }
        let is_known = self.0.answers.iter().any(|known| match &known.rdata {
            RData::PTR(target) => instance_name(&target.0).as_ref() == Some(&own.name),
            _ => false,
        });
        self.0.questions.iter().any(|question| {
            let asked = lower_case(&question.qname);
            (asked == SERVICE && !is_known)
                || asked == ALL_SERVICES
                || asked == own.full_name()
                || asked == own.host_name()
        })
    }

    /// The answer for an ordinary resolver such as `dig`, which must see its id and question again.
    pub fn unicast_answer(&self, own: &Instance) -> Option<Vec<u8>> {
        let mut packet = Packet::new_reply(self.0.id());
        packet.questions.extend(self.0.questions.first().cloned());
        // RFC 6762, 6.7.
        own.encode(packet, self.asks_for_all_services(), |record| {
            (record.ttl, record.cache_flush) = (10, false);
        })
    }

    /// Whether this comes from a browser that lists the kinds of service.
    pub fn asks_for_all_services(&self) -> bool {
        let mut questions = self.0.questions.iter();
        questions.any(|question| lower_case(&question.qname) == ALL_SERVICES)
    }
}

impl Instance {
    /// A name that says nothing, and that no other node will choose.
    pub fn random_name() -> String {
        format!("{:012x}", rand::random::<u64>() >> 16)
    }

    fn full_name(&self) -> String {
        format!("{}.{SERVICE}", self.name)
    }

    fn host_name(&self) -> String {
        format!("{}.local", self.name)
    }

    /// All of this node's records, and the one that lists our kind of service if `with_kind`.
    pub fn announcement(&self, with_kind: bool) -> Option<Vec<u8>> {
        self.encode(Packet::new_reply(0), with_kind, |_| {})
    }

    fn encode(
        &self,
        mut packet: Packet,
        with_kind: bool,
        adjust: impl Fn(&mut ResourceRecord),
    ) -> Option<Vec<u8>> {
        let (full_name, host_name) = (name(&self.full_name()), name(&self.host_name()));
        let own = |name: &Name<'static>, lifetime, data| {
            ResourceRecord::new(name.clone(), CLASS::IN, lifetime, data).with_cache_flush(true)
        };
        let service = SRV {
            priority: 0,
            weight: 0,
            port: self.port,
            target: host_name.clone(),
        };
        let mut records = vec![
            pointer(SERVICE, &self.full_name()),
            own(&full_name, HOST_LIFETIME, RData::SRV(service)),
            own(&full_name, OTHER_LIFETIME, RData::TXT(TXT::new())),
        ];
        for address in &self.addresses {
            let data = match *address {
                IpAddr::V4(address) => RData::A(address.into()),
                IpAddr::V6(address) => RData::AAAA(address.into()),
            };
            records.push(own(&host_name, HOST_LIFETIME, data));
        }
        if with_kind {
            records.push(pointer(ALL_SERVICES, SERVICE));
        }
        records.iter_mut().for_each(adjust);
        packet.answers = records;
        packet.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
        packet.build_bytes_vec_compressed().ok()
    }
}

/// Asks every node to announce itself, but for those with the `known` names.
pub fn query(known: &[String]) -> Option<Vec<u8>> {
    let mut packet = Packet::new_query(0);
    let question = Question::new(
        name(SERVICE),
        QTYPE::TYPE(TYPE::PTR),
        CLASS::IN.into(),
        false,
    );
    packet.questions.push(question);
    for instance in known.iter().take(MOST_KNOWN_ANSWERS) {
        packet
            .answers
            .push(pointer(SERVICE, &format!("{instance}.{SERVICE}")));
    }
    packet.build_bytes_vec_compressed().ok()
}

fn pointer(from: &str, to: &str) -> ResourceRecord<'static> {
    ResourceRecord::new(
        name(from),
        CLASS::IN,
        OTHER_LIFETIME,
        RData::PTR(name(to).into()),
    )
}

fn name(text: &str) -> Name<'static> {
    Name::new_unchecked(text).into_owned()
}

fn lower_case(name: &Name) -> String {
    name.to_string().to_ascii_lowercase()
}

/// The first label of `full_name`, if that is the name of one of our service's instances.
fn instance_name(full_name: &Name) -> Option<String> {
    let full_name = lower_case(full_name);
    let name = full_name.strip_suffix(SERVICE)?.strip_suffix('.')?;
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric());
    (is_plain && (1..=LONGEST_NAME).contains(&name.len())).then(|| name.to_owned())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn instance() -> Instance {
        Instance {
            name: "3f9c0a71be44".to_owned(),
            addresses: vec![[192, 0, 2, 1].into(), Ipv6Addr::LOCALHOST.into()],
            port: 7432,
        }
    }

    #[test]
    fn an_announcement_is_read_back_and_a_known_node_is_not_asked() {
        let own = instance();
        let announcement = own.announcement(true).unwrap();
        let message = Message::parse(&announcement).unwrap();
        assert_eq!(message.instances(), [instance()]);
        assert!(!message.asks_for(&own));

        for (known, is_asked) in [("other", true), (&own.name, false)] {
            let query = query(&[known.to_owned()]).unwrap();
            assert_eq!(Message::parse(&query).unwrap().asks_for(&own), is_asked);
        }
        let longest = query(&vec![Instance::random_name(); 1000]).unwrap();
        assert!(longest.len() <= 1200);
    }

    #[test]
    fn no_damaged_message_causes_a_panic() {
        let (own, mut random) = (instance(), StdRng::seed_from_u64(1));
        let sound = [own.announcement(true), query(&["other".to_owned()])].map(Option::unwrap);
        for round in 0..200_000 {
            let mut datagram = sound[round % 2].clone();
            for _ in 0..random.random_range(1..4) {
                let index = random.random_range(0..datagram.len());
                datagram[index] = random.random();
            }
            if let Some(message) = Message::parse(&datagram) {
                message.instances();
                message.asks_for(&own);
                message.unicast_answer(&own);
            }
        }
    }
}
