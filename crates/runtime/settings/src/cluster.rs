//! The cluster file: the one document in which an operator describes every cell.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use serde::de::Error;
use serde::{Deserialize, Serialize};

use crate::authority::Authority;
use crate::{Address, Rate, SettingsError, User, UserEntry, files, validate};

const COPIES_DEFAULT: usize = 3;
/// A weekly backup, then 72 hours in the dark.
const HORIZON_DEFAULT: Duration = Duration::from_secs(10 * 24 * 60 * 60);

/// The settings that all cells share, and the list of cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ClusterFile {
    /// Core cells that keep each slot, or all of them while there are fewer.
    pub copies: usize,
    /// A backup that is restored and reconnected within this time merges exactly.
    #[serde(with = "humantime_serde")]
    pub horizon: Duration,
    /// The password of the user `default`, who has all rights.
    pub password: Option<Secret>,
    // It gains cluster clients whose passwords and data cannot be read on the way. It is off because every core cell then
    // needs a certificate; turn it on wherever they cross a network that is not trusted. The gain was not measured. See
    // journal/users.md.
    /// Whether the core cells' cluster ports use TLS, with the certificate of `client_tls`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cluster_tls: bool,
    /// Further users.
    #[serde(rename = "user", skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<UserEntry>,
    /// Every cell, in the file's order.
    #[serde(rename = "cell")]
    pub cells: Vec<CellEntry>,
}

impl Default for ClusterFile {
    fn default() -> Self {
        let (password, cluster_tls, users, cells) = Default::default();
        Self { copies: COPIES_DEFAULT, horizon: HORIZON_DEFAULT, password, cluster_tls, users, cells }
    }
}

impl ClusterFile {
    /// Reads and checks a cluster file.
    pub fn load(path: &Path) -> Result<Self, SettingsError> {
        let cluster: Self = files::read_toml(path)?;
        validate::cluster_file(&cluster).map_err(|problem| SettingsError::invalid(path, problem))?;
        Ok(cluster)
    }

    /// Writes the file, readable by its owner alone.
    pub fn save(&self, path: &Path) -> Result<(), SettingsError> {
        files::write_toml(path, "A cellmesh cluster file.", self)
    }

    /// Separates the passwords, which no cell may store, from the rest.
    pub(crate) fn split_off_users(mut self, authority: &Authority, earlier: &[User]) -> (Self, Vec<User>) {
        let default = self.password.take().map(UserEntry::with_all_rights);
        let users = default
            .into_iter()
            .chain(self.users.drain(..))
            .map(|entry| User::new(&entry, authority, earlier))
            .collect();
        (self, users)
    }

    /// Where a core cell listens for cluster clients, and the address that they are told.
    ///
    /// By default it is above the `client` port, or that of `client_tls` if it uses TLS, by as many thousands as it takes to miss every port in the file.
    pub fn cluster_port_of(&self, cell: &CellEntry) -> Option<(Address, Address)> {
        let peer = cell.peer.as_ref().filter(|_| cell.tier == Tier::Core)?;
        let is_free = |port: &u16| self.cells.iter().flat_map(CellEntry::addresses).all(|(_, it)| it.port() != *port);
        let below = cell.client_tls.as_ref().filter(|_| self.cluster_tls).unwrap_or(&cell.client);
        let usual = || {
            // The other cells' clients could not reach it.
            (peer.is_loopback() || !below.is_loopback()).then_some(())?;
            (below.port()..=u16::MAX).step_by(1000).find(is_free).map(|port| below.with_port(port))
        };
        let bound = cell.cluster_client.clone().or_else(usual)?;
        Some((bound.clone(), if bound.is_wildcard() { peer.with_port(bound.port()) } else { bound }))
    }

    /// Whether every address in the file is on loopback.
    pub fn is_on_loopback(&self) -> bool {
        let own = self.cells.iter().flat_map(CellEntry::addresses).map(|(_, address)| address);
        own.chain(self.cells.iter().flat_map(|cell| cell.via.values())).all(Address::is_loopback)
    }

    /// The entry of the cell with this name.
    pub fn cell(&self, name: &CellId) -> Option<&CellEntry> {
        self.cells.iter().find(|cell| cell.name == *name)
    }
}

/// One `[[cell]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellEntry {
    /// The cell's name, which is also in its certificate and names its folder.
    pub name: CellId,
    /// Core or field.
    pub tier: Tier,
    /// A slot's copies go to different zones where possible.
    pub zone: Option<String>,
    /// Where other cells reach this one. A field cell without it only dials out.
    pub peer: Option<Address>,
    /// Where to listen for other cells, if that is not `peer`, as behind NAT or a relay.
    pub listen: Option<Address>,
    /// Where to listen for clients.
    pub client: Address,
    // It gains clients whose passwords and data cannot be read on the way. It is off because it needs a certificate
    // from the operator; turn it on wherever clients cross a network that is not trusted. The gain was not measured.
    // It has no journal entry.
    /// Where to listen for clients that use TLS, with the certificate in the folder's `client-tls.pem`.
    pub client_tls: Option<Address>,
    /// Where a core cell listens for clients in cluster mode, if not at the usual port.
    pub cluster_client: Option<Address>,
    // It gains the page, metrics and health check. It is off because it opens one more port; turn it on for every
    // cell that is monitored. The gain was not measured. It has no journal entry.
    /// Where to serve the status page, metrics and the health check.
    pub http: Option<Address>,
    /// What a field cell replicates: hash tags, spans of hash slots, or `*`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<String>,
    /// Field cells that this one syncs with directly.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub neighbors: Vec<CellId>,
    // It gains room on a line that others share or that is billed. It is off because it slows a merge, and links find
    // their own rate; turn it on for such a line. The gain was not measured. See journal/link-pacing.md.
    /// The bytes a second that syncing may use each way on each link of this cell.
    pub sync_limit: Option<Rate>,
    /// Addresses at which this cell dials certain others, in place of their `peer`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub via: BTreeMap<CellId, Address>,
}

impl CellEntry {
    /// An entry with only the required fields.
    pub fn new(name: CellId, tier: Tier, client: Address) -> Self {
        let (holds, neighbors, via) = Default::default();
        Self {
            name,
            tier,
            zone: None,
            peer: None,
            listen: None,
            client,
            client_tls: None,
            cluster_client: None,
            http: None,
            sync_limit: None,
            holds,
            neighbors,
            via,
        }
    }

    /// Each address that it names, with the setting.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = (&'static str, &Address)> {
        let addresses = [
            ("peer", self.peer.as_ref()),
            ("listen", self.listen.as_ref().filter(|_| self.listen != self.peer)),
            ("client", Some(&self.client)),
            ("client_tls", self.client_tls.as_ref()),
            ("cluster_client", self.cluster_client.as_ref()),
            ("http", self.http.as_ref()),
        ];
        addresses.into_iter().filter_map(|(setting, address)| Some((setting, address?)))
    }

    /// Whether cells on other hosts can link to it, directly or through a proxy at its `peer` address.
    pub fn has_remote_peers(&self) -> bool {
        self.peer.iter().chain(&self.listen).any(|address| !address.is_loopback())
    }

    /// An address at which clients on other hosts can reach it, if it has one.
    pub fn remote_client_address(&self) -> Option<&Address> {
        let mut for_clients = self.addresses().filter(|(setting, _)| !["peer", "listen"].contains(setting));
        for_clients.find(|(_, address)| !address.is_loopback()).map(|(_, address)| address)
    }

    /// The address to bind for other cells, unless this cell only dials out.
    pub fn peer_bind_address(&self) -> Option<Address> {
        self.listen.clone().or_else(|| {
            let peer = self.peer.as_ref()?;
            // A host often resolves its own name to a loopback address, which no other cell could reach.
            let every_interface = SocketAddr::from((Ipv4Addr::UNSPECIFIED, peer.port()));
            Some(if peer.ip().is_some() || peer.is_loopback() { peer.clone() } else { every_interface.into() })
        })
    }
}

/// Text that must stay out of logs: it has no `Display`, and its `Debug` hides it.
#[derive(Clone, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Secret(String);

impl<'a> Deserialize<'a> for Secret {
    fn deserialize<D: serde::Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        // The parser's own error would quote a number.
        let text = String::deserialize(input).map_err(|_| D::Error::custom("it must be text in quotes"))?;
        if text.ends_with('\0') { Err(D::Error::custom("it may not end in a zero byte")) } else { Ok(Self(text)) }
    }
}

impl Secret {
    /// The text itself.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}
