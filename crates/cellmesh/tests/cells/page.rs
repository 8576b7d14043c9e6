//! The HTTP port: who may see what, and the status page in a real browser.

use std::fs;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{PATIENCE, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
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
    assert_eq!(get(&up, "/health", "Host: depot").await?, (200, "ok\n".into()));
    for path in ["/", "/status.json", "/conflicts.json?cursor=0", "/metrics"] {
        for (headers, code) in [("Host: localhost", 401), (WRONG, 401), (CLERK, 403), (ADMIN, 200)] {
            assert_eq!(get(&up, path, headers).await?.0, code, "{path} with {headers}");
        }
    }

    let metrics = get(&up, "/metrics", ADMIN).await?.1;
    assert!(metrics.contains("cellmesh_link_up{cell=\"core-1\",peer=\"core-2\"} 1.0\n"), "{metrics}");
    let alerts = include_str!("../../../../deploy/alerts.yml");
    let words = alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("cellmesh_")) {
        assert!(metrics.contains(&format!("\n{name}{{")), "an alert uses {name}");
    }
    up.stop().await?;
    assert!(!fs::read_to_string(dir.path().join("core-1.log"))?.contains("sesame"));
    Ok(())
}

/// The page's document after its script has run.
async fn render(url: &str) -> Result<String> {
    let profile = tempfile::tempdir()?;
    let mut browser = Command::new("chromium");
    browser
        .args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"])
        .args(["--disable-background-networking", "--disable-component-update"])
        .args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=1000", "--dump-dom"])
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(url)
        .kill_on_drop(true);
    let output = timeout(PATIENCE, browser.output()).await?.context("this test needs `chromium` on the PATH")?;
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_shows_the_ring_a_dark_cell_and_a_hot_key_as_text() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &["--core", "1", "--field", "1", "--port", &free_ports()]).await?;
    let field = rustix::process::Pid::from_raw(up.cells[1][2].parse()?).context("no pid")?;
    rustix::process::kill_process(field, rustix::process::Signal::KILL)?;
    let mut client = up.connect(0, None).await?;
    let load = async {
        loop {
            client.run("GET <img/src=x/onerror=alert(1)>").await?;
        }
    };
    let shown = wait_for("the page", 2 * PATIENCE, || async {
        let page = render(&up.cells[0][3]).await?;
        ensure!(page.contains("dark for") && page.contains("onerror"), "{page}");
        Ok(page)
    });
    let page = tokio::select! { page = shown => page, failed = load => failed }?;
    assert!(page.contains("<code class=\"\">&lt;img/src=x/onerror=alert(1)&gt;</code>") && !page.contains("<img"));
    assert!(page.contains("<h1 id=\"name\">core-1</h1>") && page.contains("<title>Slot 0, 0000000000000000 to "));
    up.stop().await
}
