//! Reading the two stored statements that have a slot, in today's form or in that of 0.1.0. They are signed, so no upgrade can rewrite them.
//!
//! 0.1.0 had no [`Slot::Territory`], so the kinds after it had tags that were one less. A booking said instead
//! whether its node issues invites.

use crate::certificate::{Certificate, SLOT_IN_OFFER};
use crate::layout::{Booking, decode};
use crate::slot::{SLOTS, Slot};

fn with_tag_of_today(bytes: &[u8], at: usize) -> Option<Vec<u8>> {
    let mut bytes = bytes.to_vec();
    match bytes.get_mut(at)? {
        0 => {}
        tag @ (1 | 2) => *tag += 1,
        _ => return None,
    }
    Some(bytes)
}

impl Certificate {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let today = decode::<Self>(bytes).filter(|it| !it.offer().is_misread());
        today.or_else(|| decode(&with_tag_of_today(bytes, SLOT_IN_OFFER)?))
    }
}

impl Booking {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let today = decode::<Self>(bytes).filter(|it| !it.slot.may_be_misread());
        today.or_else(|| {
            let (slot, issues, expires_at) = decode(&with_tag_of_today(bytes, 0)?)?;
            let slot = match slot {
                // It reached up to the next issuer's, and the narrowest territory that has a slot decides about it.
                Slot::Given(first) if issues => Slot::Territory { first, end: SLOTS },
                slot => slot,
            };
            Some(Self { slot, expires_at })
        })
    }
}

#[cfg(test)]
mod tests {
    use siding_store::{FleetId, NodeKey};

    use super::*;
    use crate::certificate::{Claim, digest, encode};
    use crate::{Rights, Scopes};

    const FLEET: FleetId = FleetId([7; 32]);
    const LATER: u64 = 1_800_000_000;

    /// A certificate as 0.1.0 wrote it, with these bytes for its slot.
    fn certificate(slot: &[u8], scopes: &Scopes) -> Vec<u8> {
        let [issuer, invite, node] = [1, 2, 3].map(|seed| NodeKey::from_seed([seed; 32]).unwrap());
        let terms = encode(&(scopes, Rights::NONE, LATER, LATER));
        let offer = [&encode(&(FLEET, issuer.id())), slot, &terms].concat();
        let purpose = encode(&("siding membership", "grant"));
        let message = blake3::hash(&[&purpose[..], &offer, &invite.id().0].concat());
        let signature = invite.sign(&digest("claim", &(node.id(), "north")));
        let claim: Claim = decode(&encode(&(invite.id(), node.id(), "north", signature))).unwrap();
        let consent = node.sign(&digest("consent", &claim));
        [
            offer,
            encode(&(issuer.sign(message.as_bytes()), claim, consent)),
        ]
        .concat()
    }

    #[test]
    fn old_certificates_keep_their_terms_and_pass_for_no_others() {
        let slots: [(&[u8], _); 3] = [
            (&[0, 9], Slot::Given(9)),
            (&[1, 9], Slot::Wished(9)),
            (&[2], Slot::None),
        ];
        for (bytes, slot) in slots {
            for scopes in [
                Scopes::Everything,
                Scopes::only([""; 0]),
                Scopes::only(["1"]),
            ] {
                let bytes = certificate(bytes, &scopes);
                let read = Certificate::decode(&bytes).unwrap();
                assert_eq!((read.offer().slot, &read.offer().scopes), (slot, &scopes));
                assert!(read.is_authentic(FLEET));
                // A peer's greeting is decoded in today's form.
                let shown = decode::<Certificate>(&bytes);
                assert!(shown.is_none_or(|it| it == read || !it.is_authentic(FLEET)));
            }
        }
    }

    #[test]
    fn an_old_booking_of_an_issuer_is_a_territory() {
        let read = |start: &[u8]| {
            Booking::decode(&[start, &encode(&LATER)].concat()).map(|it| (it.slot, it.expires_at))
        };
        let territory = Slot::Territory {
            first: 9,
            end: SLOTS,
        };
        assert_eq!(read(&[0, 9, 1]), Some((territory, LATER)));
        assert_eq!(read(&[0, 9, 0]), Some((Slot::Given(9), LATER)));
        for issues in [0, 1] {
            assert_eq!(read(&[1, 9, issues]), Some((Slot::Wished(9), LATER)));
            assert_eq!(read(&[2, issues]), Some((Slot::None, LATER)));
        }
    }
}
