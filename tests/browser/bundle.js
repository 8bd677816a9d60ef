import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";

const getPath = (relativePath) => fileURLToPath(new URL(relativePath, import.meta.url));

/** Returns a script of this directory with its imports, for `page.evaluate`. */
export function bundleScript(fileName, env = process.env) {
  return execFileSync("esbuild", [getPath(fileName), "--bundle", "--log-level=error"], {
    env,
    encoding: "utf8",
  });
}

/** Likewise for a script that imports "ronde-client", which is packed and installed as an application would. */
export function bundleApplication(fileName) {
  const directory = mkdtempSync(join(tmpdir(), "ronde-sdk-"));
  const env = { ...process.env, PATH: getPath("../../node_modules/.bin") + delimiter + process.env.PATH };
  const runNpm = (...npmArguments) =>
    execFileSync("npm", [...npmArguments, "--offline", "--silent"], {
      cwd: directory,
      env,
      encoding: "utf8",
    });
  try {
    // A copy, because concurrent tests would share the package's output directory.
    cpSync(getPath("../../web"), join(directory, "web"), { recursive: true });
    runNpm("install", "--prefix=.", "--no-audit", runNpm("pack", "./web/sdk").trim());
    return bundleScript(fileName, { ...env, NODE_PATH: join(directory, "node_modules") });
  } finally {
    rmSync(directory, { recursive: true });
  }
}
