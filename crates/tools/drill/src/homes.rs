//! Which cell a cluster client sends each key to.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use cellmesh_harness::{Client, Reply, ReplyExt, render};
use crc::{CRC_16_XMODEM, Crc};
use tokio::net::lookup_host;

use crate::cells::Cells;

const HASH_SLOTS: usize = 16_384;
/// A cell's port for cluster clients lies a multiple of this above its usual one.
const PORT_STEP: u16 = 1000;
static CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);

/// The leader of each of Redis' hash slots.
pub struct Homes {
    /// The leaders' cluster ports.
    pub addresses: Vec<SocketAddr>,
    /// Indexes into them.
    leaders: Vec<AtomicUsize>,
    has_changed: AtomicBool,
}

impl Homes {
    /// Asks for `CLUSTER SLOTS`.
    pub async fn ask(mut client: Client) -> Result<Self> {
        let (mut addresses, mut leaders) = (Vec::new(), vec![0; HASH_SLOTS]);
        for range in client.run("CLUSTER SLOTS").await?.elements()? {
            let [first, last, home, ..] = range.elements()? else { bail!("CLUSTER SLOTS gave {range:?}") };
            let [host, port, ..] = home.elements()? else { bail!("CLUSTER SLOTS gave {home:?}") };
            let address = resolve(host.text()?, u16::try_from(port.number()?)?).await?;
            let index = addresses.iter().position(|known| *known == address).unwrap_or(addresses.len());
            addresses.extend((index == addresses.len()).then_some(address));
            let slots = leaders.get_mut(first.number()? as usize..=last.number()? as usize);
            slots.context("CLUSTER SLOTS gave no range")?.fill(index);
        }
        addresses.first().context("CLUSTER SLOTS named no cell")?;
        Ok(Self { addresses, leaders: leaders.into_iter().map(AtomicUsize::new).collect(), has_changed: false.into() })
    }

    /// The core cell at each of the addresses.
    pub fn among(&self, cells: &Cells) -> Result<Vec<u16>> {
        let cell_at = |address: &SocketAddr| {
            let is_its_cell = |client: SocketAddr| {
                client.ip() == address.ip() && client.port() % PORT_STEP == address.port() % PORT_STEP
            };
            let cell = cells.cores().find(|core| cells.cluster.address(cells.name(*core)).is_ok_and(is_its_cell));
            cell.with_context(|| format!("{address} is no home"))
        };
        self.addresses.iter().map(cell_at).collect()
    }

    /// The index of the key's leader among the addresses.
    pub fn of(&self, key: &str) -> usize {
        let tag = key.strip_prefix('{').and_then(|rest| rest.split_once('}')).map_or(key, |(tag, _)| tag);
        self.leaders[usize::from(CRC.checksum(tag.as_bytes())) % HASH_SLOTS].load(Relaxed)
    }

    /// From then on, the requests for one key may be on two connections at once.
    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    /// Whether the reply is `MOVED`. Its hash slot then has the new leader.
    pub async fn follow(&self, reply: &Reply) -> Result<bool> {
        if reply.error_code() != Some("MOVED") {
            return Ok(false);
        }
        let text = render(reply);
        let (hash_slot, host, port) = (|| {
            let mut words = text.rsplit(' ');
            let (host, port) = words.next()?.rsplit_once(':')?;
            Some((self.leaders.get(words.next()?.parse::<usize>().ok()?)?, host, port.parse().ok()?))
        })()
        .with_context(|| format!("cannot follow {text}"))?;
        let address = resolve(host, port).await?;
        let index = self.addresses.iter().position(|known| *known == address);
        self.has_changed.store(true, Relaxed);
        hash_slot.store(index.with_context(|| format!("{address} led nothing when the load began"))?, Relaxed);
        Ok(true)
    }
}

async fn resolve(host: &str, port: u16) -> Result<SocketAddr> {
    lookup_host((host, port)).await?.next().with_context(|| format!("{host} has no address"))
}
