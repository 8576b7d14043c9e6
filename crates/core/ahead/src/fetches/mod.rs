//! Fetching single keys: what each is known to show, who waits for which, and the asking and answering on a link.

mod channel;
mod evidence;
mod fair;
mod foresight;
mod gifts;
mod responder;
mod wants;
mod wishes;

pub(crate) use self::channel::{Ask, Fetcher};
pub(crate) use self::evidence::{Checked, Evidence};
pub(crate) use self::foresight::Foresight;
pub(crate) use self::responder::Said;
pub(crate) use self::wants::{Need, Progress, Wants};
pub(crate) use self::wishes::Wishes;
pub(crate) use crate::wire::{Claim, Note};

impl Claim {
    /// That of a fetch whose read was refused. It is likely to be sent again.
    const GIVEN_UP: Self = Self::Background(2);

    /// Keys that are read again and again go before others that nobody waits for, however large they are.
    fn rank(self) -> u8 {
        match self {
            Self::Background(reads) => u8::from(reads > 1),
            Self::Pipelined(_) => 2,
            Self::Alone(_) => 3,
        }
    }
}
