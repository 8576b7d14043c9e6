//! The HTTP port: who may see what, and the metrics that the alerts use.

use std::fs;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{PATIENCE, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::up::{Up, free_ports};

/// `default:sesame`, `default:wrong` and `clerk:ledger`.
const ADMIN: &str = "Host: depot\r\nAuthorization: Basic ZGVmYXVsdDpzZXNhbWU=";
const WRONG: &str = "Host: depot\r\nAuthorization: Basic ZGVmYXVsdDp3cm9uZw==";
const CLERK: &str = "Host: depot\r\nAuthorization: Basic Y2xlcms6bGVkZ2Vy";

/// The status code and the body.
async fn get(up: &Up, path: &str, headers: &str) -> Result<(u16, String)> {
    let mut stream = TcpStream::connect(up.cells[0][3].trim_start_matches("http://").trim_end_matches('/')).await?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n").as_bytes()).await?;
    let mut response = String::new();
    timeout(PATIENCE, stream.read_to_string(&mut response)).await??;
    let (head, body) = response.split_once("\r\n\r\n").context("no body")?;
    Ok((head["HTTP/1.1 ".len()..][..3].parse()?, body.into()))
}

#[tokio::test]
async fn the_http_port_follows_the_clients_access_rules() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &["--core", "2", "--field", "0", "--port", &free_ports()]).await?;
    assert_eq!(get(&up, "/status.json", "Host: localhost").await?.0, 200);
    assert_eq!(get(&up, "/status.json", "Host: rebound.example").await?.0, 403);
    up.stop().await?;

    let file = dir.path().join("cluster.toml");
    let clerk = "[[user]]\nname = 'clerk'\npassword = 'ledger'\nrules = '~* +get'";
    fs::write(&file, format!("password = 'sesame'\n{}\n{clerk}", fs::read_to_string(&file)?))?;
    let up = Up::start(dir.path(), &[]).await?;
    // A cell that started on a busy machine says for some seconds that it is slow.
    let health = || async {
        let health = get(&up, "/health", "Host: depot").await?;
        ensure!(!health.1.starts_with("this cell is slow"), "{health:?}");
        Ok(health)
    };
    assert_eq!(wait_for("the cell to keep up", PATIENCE, health).await?, (200, "ok\n".into()));
    for path in ["/", "/status.json", "/conflicts.json?cursor=0", "/metrics"] {
        for (headers, code) in [("Host: localhost", 401), (WRONG, 401), (CLERK, 403), (ADMIN, 200)] {
            assert_eq!(get(&up, path, headers).await?.0, code, "{path} with {headers}");
        }
    }

    let metrics = get(&up, "/metrics", ADMIN).await?.1;
    assert!(metrics.contains("cellmesh_link_up{cell=\"core-1\",peer=\"core-2\"} 1.0\n"), "{metrics}");
    assert!(metrics.contains("cellmesh_errors_total{cell=\"core-1\",word=\"WRONGPASS\"} 4\n"), "{metrics}");
    assert!(
        metrics.contains("cellmesh_command_seconds_bucket{le=\"+Inf\",cell=\"core-1\",kind=\"read\"}"),
        "{metrics}"
    );
    let alerts = include_str!("../../../../deploy/alerts.yml");
    let words = alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("cellmesh_")) {
        assert!(metrics.contains(&format!("\n{name}{{")), "an alert uses {name}");
    }
    up.stop().await?;
    assert!(!fs::read_to_string(dir.path().join("core-1.log"))?.contains("sesame"));
    Ok(())
}
