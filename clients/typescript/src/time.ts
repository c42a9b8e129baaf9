// Deadlines, which are readings of performance.now().

const LONGEST_TIMER_MS = 2 ** 31 - 1;

export class TimedOut extends Error {}

export async function until<T>(deadline: number, work: Promise<T>): Promise<T> {
  let timer: NodeJS.Timeout | undefined;
  const timeUp = new Promise<never>((_, reject) => {
    timer = setTimeout(() => reject(new TimedOut("timed out")), Math.min(Math.max(1, deadline - performance.now()), LONGEST_TIMER_MS));
  });
  return Promise.race([work, timeUp]).finally(() => clearTimeout(timer));
}
