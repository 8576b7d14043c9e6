//! Which core cell a cluster client sends each key to. The load goes to that cell's usual port, which forwards a key that
//! has moved away, so it need not follow `MOVED`.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use cellmesh_harness::ReplyExt;
use crc::{CRC_16_XMODEM, Crc};
use tokio::net::lookup_host;

use crate::cells::Cells;
use crate::mix::Key;

const HASH_SLOTS: usize = 16_384;
/// A cell's port for cluster clients lies a multiple of this above its usual one.
const PORT_STEP: u16 = 1000;
static CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);

/// The cell for each of Redis' hash slots.
pub struct Homes(Vec<u16>);

impl Homes {
    /// Asks `cell` for `CLUSTER SLOTS`.
    pub async fn ask(cells: &Cells, cell: u16) -> Result<Self> {
        let mut homes = vec![cell; HASH_SLOTS];
        for range in cells.connect(cell).await?.run("CLUSTER SLOTS").await?.elements()? {
            let [first, last, home, ..] = range.elements()? else { bail!("CLUSTER SLOTS gave {range:?}") };
            let [host, port, ..] = home.elements()? else { bail!("CLUSTER SLOTS gave {home:?}") };
            let mut addresses = lookup_host((host.text()?, u16::try_from(port.number()?)?)).await?;
            let address = addresses.next().context("CLUSTER SLOTS gave a host with no address")?;
            let is_its_cell = |client: SocketAddr| {
                client.ip() == address.ip() && client.port() % PORT_STEP == address.port() % PORT_STEP
            };
            let home = cells.cores().find(|core| cells.cluster.address(cells.name(*core)).is_ok_and(is_its_cell));
            let slots = homes.get_mut(first.number()? as usize..=last.number()? as usize);
            slots.context("CLUSTER SLOTS gave no range")?.fill(home.with_context(|| format!("{address} is no home"))?);
        }
        Ok(Self(homes))
    }

    pub fn of(&self, key: Key) -> usize {
        let name = key.to_string();
        let tag = name.strip_prefix('{').and_then(|rest| rest.split_once('}')).map_or(&*name, |(tag, _)| tag);
        self.0[usize::from(CRC.checksum(tag.as_bytes())) % HASH_SLOTS].into()
    }
}
