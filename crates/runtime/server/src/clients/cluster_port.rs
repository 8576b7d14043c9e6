//! The port for clients in cluster mode.

use anyhow::Result;
use cellmesh_net::Names;
use cellmesh_settings::CellSettings;
use tokio::net::TcpListener;

use crate::listen::listen;

pub(super) struct ClusterPort {
    pub listener: TcpListener,
    /// The host and port that clients are told.
    pub address: (String, u16),
}

impl ClusterPort {
    /// A port that nobody asked for must not keep the cell from starting. Other cells then lead in its place.
    pub async fn bind(names: &Names, settings: &CellSettings) -> Result<Option<Self>> {
        let cell = settings.cell();
        let Some((bound, told)) = settings.cluster.cluster_port_of(cell) else { return Ok(None) };
        match listen(names, &bound, "cluster clients").await {
            Ok(listener) => Ok(Some(Self { listener, address: (told.host().into(), told.port()) })),
            Err(error) if cell.cluster_client.is_some() => Err(error),
            Err(error) => {
                tracing::warn!("{error}; set `cluster_client` to another address");
                Ok(None)
            }
        }
    }
}
