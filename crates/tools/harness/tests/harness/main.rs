//! The relay, on real sockets.

use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Cut, Relay, Shape, Traffic};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Long enough for a byte to cross loopback. A slow machine can only make the tests that use it pass.
const SILENCE: Duration = Duration::from_millis(100);

/// The two ends of a new connection from the ship to the depot.
async fn connect(relay: &Relay) -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let ship = TcpStream::connect(relay.route("ship", "depot", listener.local_addr()?)?).await?;
    Ok((ship, listener.accept().await?.0))
}

#[tokio::test]
async fn a_shaped_line_carries_and_counts_every_byte() -> Result<()> {
    let relay = Relay::default();
    relay.shape("ship", Shape { bytes_per_second: Some(4e6), round_trip: Duration::from_millis(20) });
    let (mut ship, mut depot) = connect(&relay).await?;
    let sent: Vec<u8> = (0..1_000_000_u32).map(|index| (index % 251) as u8).collect();
    let mut received = Vec::new();
    let send = async {
        ship.write_all(&sent).await?;
        ship.shutdown().await
    };
    tokio::try_join!(send, depot.read_to_end(&mut received))?;
    assert!(received == sent);
    assert_eq!(relay.traffic("ship"), Traffic { sent_bytes: 1_000_000, received_bytes: 0 });
    Ok(())
}

#[tokio::test]
async fn a_reset_closes_both_ends() -> Result<()> {
    let relay = Relay::default();
    let (mut ship, mut depot) = connect(&relay).await?;
    relay.separate("depot", "ship", Cut::Reset);
    assert!(ship.read_u8().await.is_err() && depot.read_u8().await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_stall_holds_bytes_until_it_ends() -> Result<()> {
    let relay = Relay::default();
    let (mut ship, mut depot) = connect(&relay).await?;
    relay.isolate("ship", Cut::Stall);
    ship.write_u8(7).await?;
    assert!(timeout(SILENCE, depot.read_u8()).await.is_err());
    relay.rejoin("ship");
    assert_eq!(depot.read_u8().await?, 7);
    Ok(())
}

#[tokio::test]
async fn a_black_hole_stays_silent_and_new_connections_work() -> Result<()> {
    let relay = Relay::default();
    let (mut ship, mut depot) = connect(&relay).await?;
    relay.isolate("ship", Cut::BlackHole);
    ship.write_u8(7).await?;
    drop(ship);
    assert!(timeout(SILENCE, depot.read_u8()).await.is_err());
    relay.heal();
    let (mut new_ship, mut new_depot) = connect(&relay).await?;
    new_ship.write_u8(8).await?;
    assert_eq!(new_depot.read_u8().await?, 8);
    assert!(timeout(SILENCE, depot.read_u8()).await.is_err());
    Ok(())
}
